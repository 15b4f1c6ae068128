package reprise.sim;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.runtime.Link;

/** One end of a simulated connection. */
final class SimLink implements Link {
  private static final int SEND_LIMIT_BYTES = 1 << 20;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Input starts at this offset, and is overwritten after use, to catch careless receivers. */
  private static final int OFFSET = 3;

  /** Bytes on their way to this end, or with none, the end of the stream. */
  private record Segment(long due, byte[] bytes) {}

  private final Simulation sim;
  private final SimLoop loop;
  private final ArrayDeque<Segment> incoming = new ArrayDeque<>();
  private final ByteWriter unflushed = new ByteWriter();
  private SimLink peer;
  private Receiver receiver;
  private long lastDue;
  private long undelivered;
  private long stalledSince = -1;
  private boolean reading = true;
  private boolean overLimit;
  private boolean closed;

  private SimLink(Simulation sim, SimLoop loop) {
    this.sim = sim;
    this.loop = loop;
    loop.process.links.add(this);
  }

  static SimLink between(Simulation sim, SimLoop near, SimLoop far) {
    var link = new SimLink(sim, near);
    link.peer = new SimLink(sim, far);
    link.peer.peer = link;
    return link;
  }

  SimLink peer() {
    return peer;
  }

  @Override
  public void receive(Receiver receiver) {
    this.receiver = receiver;
    loop.execute(closed ? receiver::closed : this::deliver);
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    loop.requireOwnThread();
    if (closed || length == 0) {
      return;
    }
    if (unflushed.size() == 0) {
      loop.execute(this::flush);
    }
    unflushed.raw(bytes, offset, length);
    undelivered += length;
    overLimit |= undelivered > SEND_LIMIT_BYTES;
  }

  @Override
  public boolean writable() {
    return !overLimit;
  }

  @Override
  public void reading(boolean on) {
    if (on && !reading) {
      loop.execute(this::deliver);
    }
    reading = on;
  }

  @Override
  public CompletableFuture<Done> startTls(SSLEngine engine, byte[] received) {
    throw new UnsupportedOperationException("simulated links count as loopback, and have no TLS");
  }

  @Override
  public boolean isLoopback() {
    return true;
  }

  @Override
  public void close() {
    if (!closed) {
      flush();
      shut();
      peer.expect(null);
      if (receiver != null) {
        loop.execute(receiver::closed);
      }
    }
  }

  /** This end's process has died. */
  void abandon(boolean silently) {
    shut();
    peer.loseSomeIncoming();
    if (!silently) {
      peer.expect(null);
    }
  }

  void reset() {
    for (SimLink end : new SimLink[] {this, peer}) {
      end.loseSomeIncoming();
      end.expect(null);
    }
  }

  void retransmit() {
    if (sim.now() - stalledSince > PATIENCE_NANOS && sim.random.nextBoolean()) {
      reset();
    }
    stalledSince = -1;
    deliver();
  }

  private void shut() {
    closed = true;
    unflushed.truncate(0);
    loop.process.links.remove(this);
  }

  private void loseSomeIncoming() {
    for (int lost = sim.random.nextInt(incoming.size() + 1); lost > 0; lost--) {
      incoming.removeLast();
    }
  }

  private void flush() {
    int size = unflushed.size();
    if (size > 0) {
      sim.trace(Hashes.of(unflushed.array(), 0, size));
      int cut = size > 1 && sim.random.nextInt(8) == 0 ? sim.random.nextInt(1, size) : size;
      transmit(0, cut);
      if (cut < size) {
        transmit(cut, size - cut);
      }
      unflushed.truncate(0);
    }
  }

  private void transmit(int from, int length) {
    var bytes = new byte[OFFSET + length];
    System.arraycopy(unflushed.array(), from, bytes, OFFSET, length);
    peer.expect(bytes);
  }

  private void expect(byte[] bytes) {
    lastDue = Math.max(lastDue, sim.now() + sim.network().latency());
    incoming.add(new Segment(lastDue, bytes));
    sim.schedule(lastDue - sim.now(), null, this::deliver);
  }

  private void deliver() {
    while (stalledSince < 0 && !incoming.isEmpty() && incoming.peek().due <= sim.now()) {
      if (!sim.network().isOpen(peer.loop.process.machine, loop.process.machine)) {
        stalledSince = sim.now();
        sim.network().stall(this);
      } else if (closed) {
        incoming.clear();
        if (!peer.closed) {
          peer.expect(null);
        }
      } else if (receiver == null || !reading) {
        return;
      } else if (loop.isHeld()) {
        loop.execute(this::deliver);
        return;
      } else {
        hand(incoming.remove().bytes);
      }
    }
  }

  private void hand(byte[] bytes) {
    if (bytes == null) {
      shut();
      loop.run(receiver::closed);
      return;
    }
    peer.delivered(bytes.length - OFFSET);
    loop.run(() -> receiver.received(bytes, OFFSET, bytes.length - OFFSET));
    Arrays.fill(bytes, (byte) 0xA5);
  }

  private void delivered(int length) {
    undelivered -= length;
    if (overLimit && undelivered <= SEND_LIMIT_BYTES / 2) {
      loop.execute(this::tellDrained);
    }
  }

  private void tellDrained() {
    if (overLimit && undelivered <= SEND_LIMIT_BYTES) {
      overLimit = false;
      if (receiver != null && !closed) {
        receiver.drained();
      }
    }
  }
}
