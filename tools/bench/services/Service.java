// java Service OWN TIER PEER...: a service of the meshes that runtime_scenarios.cpp describes, in a servlet's
// style: one selector thread, a pool of workers, and blocking calls one after another.
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;

public class Service {
  private static final int WORKERS = 32;
  private static final int END_OF_HEAD = 0x0d0a0d0a;

  private record Connection(InputStream in, OutputStream out) {}

  private record Peer(InetSocketAddress address, Deque<Connection> idle) {
    Peer(String word) {
      this(endpoint(word), new ConcurrentLinkedDeque<>());
    }

    Connection take() throws IOException {
      Connection kept = idle.pollFirst();
      if (kept != null) {
        return kept;
      }
      Socket socket = new Socket(Proxy.NO_PROXY);
      socket.connect(address);
      socket.setTcpNoDelay(true);
      return new Connection(
          new BufferedInputStream(socket.getInputStream()),
          new BufferedOutputStream(socket.getOutputStream()));
    }

    void call(byte[] body, byte[] answer) throws IOException {
      Connection connection = take();
      String head = "POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: " + body.length + "\r\n\r\n";
      connection.out.write(head.getBytes());
      connection.out.write(body);
      connection.out.flush();
      for (int last = 0; last != END_OF_HEAD; ) {
        int next = connection.in.read();
        if (next < 0) {
          throw new EOFException("a peer closed a connection");
        }
        last = last << 8 | next;
      }
      if (!Arrays.equals(connection.in.readNBytes(answer.length), answer)) {
        throw new IOException("wrong reply");
      }
      idle.addFirst(connection);
    }
  }

  private static InetSocketAddress endpoint(String word) {
    return new InetSocketAddress(word.split(":")[0], Integer.parseInt(word.split(":")[1]));
  }

  private static void serve(HttpExchange exchange, int tier, List<Peer> peers) {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      byte[] answer = Arrays.copyOfRange(body, 1, body.length);
      for (int i = 0; !peers.isEmpty() && i <= (body[4 * tier] & 255) % 3; i++) {
        peers.get((body[4 * tier + 1 + i] & 255) % peers.size()).call(body, answer);
      }
      exchange.sendResponseHeaders(200, answer.length);
      exchange.getResponseBody().write(answer);
    } catch (IOException error) {
      System.err.println(error);
      System.exit(1);
    }
  }

  public static void main(String[] words) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.idleInterval", "86400");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "4096");
    int tier = Integer.parseInt(words[1]);
    Map<String, Peer> known = new HashMap<>();
    List<Peer> peers = Arrays.stream(words).skip(2).map(w -> known.computeIfAbsent(w, Peer::new)).toList();
    HttpServer server = HttpServer.create(endpoint(words[0]), 1024);
    server.setExecutor(Executors.newFixedThreadPool(WORKERS));
    server.createContext("/", exchange -> serve(exchange, tier, peers));
    server.start();
  }
}
