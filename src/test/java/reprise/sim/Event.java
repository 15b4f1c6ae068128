package reprise.sim;

import reprise.runtime.Env;

/** A task at a simulated time. Those at one time run in the order in which they were made. */
final class Event implements Comparable<Event>, Env.Timer {
  final long time;
  final long sequence;
  final SimLoop owner;
  final Runnable task;
  boolean cancelled;

  Event(long time, long sequence, SimLoop owner, Runnable task) {
    this.time = time;
    this.sequence = sequence;
    this.owner = owner;
    this.task = task;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  @Override
  public int compareTo(Event other) {
    return time != other.time
        ? Long.compare(time, other.time)
        : Long.compare(sequence, other.sequence);
  }
}
