import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Usage: java NioEcho.java PORT. Returns what it receives, from one selector loop. */
public final class NioEcho {
  public static void main(String[] args) throws IOException {
    Selector selector = Selector.open();
    ServerSocketChannel listener = ServerSocketChannel.open();
    listener.bind(new InetSocketAddress(Integer.parseInt(args[0])));
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    while (true) {
      selector.select();
      for (SelectionKey key : selector.selectedKeys()) {
        if (key.isAcceptable()) {
          SocketChannel client = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
          client.configureBlocking(false);
          client.register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(1 << 16));
        } else {
          echo(key);
        }
      }
      selector.selectedKeys().clear();
    }
  }

  private static void echo(SelectionKey key) throws IOException {
    SocketChannel client = (SocketChannel) key.channel();
    ByteBuffer pending = (ByteBuffer) key.attachment();
    if (key.isReadable() && client.read(pending) < 0) {
      client.close();
      return;
    }
    client.write(pending.flip());
    key.interestOps(pending.hasRemaining() ? SelectionKey.OP_WRITE : SelectionKey.OP_READ);
    pending.compact();
  }
}
