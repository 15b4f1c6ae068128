package reprise.store.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import reprise.host.PostgresServer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/** Speaks the extended protocol by hand, since a driver would hide the bytes that are compared. */
final class PostgresClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private final ByteWriter pending = new ByteWriter();

  /** The server must come from {@link #startServer}. */
  PostgresClient(PostgresServer server) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    byte[] startup = ("user\0" + PostgresServer.USER + "\0database\0plain\0\0").getBytes(UTF_8);
    pending.int32(8 + startup.length).int32(3 << 16).raw(startup);
    send('p', text(server.password()));
    if (receive("").failed()) {
      throw new IOException("could not log in");
    }
  }

  /** A server with a database in the C collation, which takes its password in the clear. */
  static PostgresServer startServer() throws Exception {
    var server =
        PostgresServer.start("fsync = off", "timezone = 'UTC'", "log_min_messages = fatal");
    try (var connection = server.connect();
        var sql = connection.createStatement()) {
      sql.execute("create database plain template template0 locale 'C' encoding 'UTF8'");
    }
    server.crash();
    Files.writeString(
        server.dataFolder().resolve("pg_hba.conf"), "host all all 127.0.0.1/32 password\n");
    server.startAgain();
    return server;
  }

  Answer run(Query query) throws IOException {
    var parse = text("").raw(text(query.sql()).toArray()).int16(query.parameters().size());
    query.parameters().forEach(parameter -> parse.int32(parameter.oid()));
    send('P', parse);
    send('D', text("S"));
    var bind = text("").int8(0).int16(query.parameters().size());
    query.parameters().forEach(parameter -> bind.int16(parameter.binary() ? 1 : 0));
    bind.int16(query.parameters().size());
    for (Query.Parameter parameter : query.parameters()) {
      byte[] value = parameter.value();
      bind.int32(value == null ? -1 : value.length).raw(value == null ? new byte[0] : value);
    }
    send('B', bind.int16(1).int16(query.binaryResult() ? 1 : 0));
    send('E', text("").int32(0));
    send('S', new ByteWriter());
    return receive(query.copyData());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Answer receive(String copyData) throws IOException {
    flush();
    var parameterTypes = new ArrayList<Integer>();
    var columns = new ArrayList<ResultColumn>();
    List<String> rows = new ArrayList<>();
    String tag = "";
    String sqlState = "";
    while (true) {
      int type = in.readUnsignedByte();
      var body = new ByteReader(in.readNBytes(in.readInt() - 4));
      switch (type) {
        case 't' -> {
          for (int left = body.int16(); left > 0; left--) {
            parameterTypes.add(body.int32());
          }
        }
        case 'T' -> {
          for (int left = body.int16(); left > 0; left--) {
            String name = string(body);
            body.skip(6);
            columns.add(new ResultColumn(name, body.int32(), body.int16(), body.int32()));
            body.skip(2);
          }
        }
        case 'D' -> rows.add(Answer.row(body));
        case 'd' -> rows.add(new String(body.array(), ISO_8859_1));
        case 'C' -> tag = string(body);
        case 'G' -> {
          send('d', new ByteWriter().raw(copyData.getBytes(UTF_8)));
          send('c', new ByteWriter());
          send('S', new ByteWriter());
          flush();
        }
        case 'E' -> {
          while (body.int8() != 'C') {
            string(body);
          }
          sqlState = string(body);
        }
        case 'Z' -> {
          return sqlState.isEmpty()
              ? new Answer("", tag, parameterTypes, columns, rows)
              : Answer.failure(sqlState);
        }
        default -> {}
      }
    }
  }

  private void send(char type, ByteWriter body) {
    pending.int8(type).int32(4 + body.size()).raw(body.toArray());
  }

  private void flush() throws IOException {
    socket.getOutputStream().write(pending.toArray());
    pending.truncate(0);
  }

  private static ByteWriter text(String text) {
    return new ByteWriter().raw(text.getBytes(UTF_8)).int8(0);
  }

  private static String string(ByteReader body) {
    int start = body.position();
    int length = 0;
    while (body.int8() != 0) {
      length++;
    }
    return new String(body.array(), start, length, UTF_8);
  }
}
