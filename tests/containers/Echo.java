// An echo server on port 7000, with a thread for each connection.
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;

public class Echo {
  private static void echo(Socket peer) {
    try (peer) {
      peer.setTcpNoDelay(true);
      peer.getInputStream().transferTo(peer.getOutputStream());
    } catch (IOException error) {
      error.printStackTrace();
    }
  }

  public static void main(String[] words) throws IOException {
    ServerSocket listener = new ServerSocket(7000);
    while (true) {
      Socket peer = listener.accept();
      new Thread(() -> echo(peer)).start();
    }
  }
}
