import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Echoes 1 KiB with a thread for each of 32 connections. `Paced` serves. `Paced ADDRESS RATE SERVER_PID`
 * asks at that rate, or at peak for 0. It prints requests a second, and requests for each CPU-second of
 * both processes.
 */
public final class Paced {
  private static final int PORT = 7000;
  private static final int THREADS = 32;
  private static final AtomicLong ANSWERED = new AtomicLong();

  private Paced() {}

  private static void talk(Socket socket, boolean asks, double rate) {
    try (socket) {
      socket.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      Random random = new Random();
      byte[] sent = new byte[1024];
      byte[] received = new byte[1024];
      for (long due = System.nanoTime(); ; ) {
        if (!asks) {
          input.readFully(received);
          socket.getOutputStream().write(received);
          continue;
        }
        due += rate == 0 ? 0 : (long) (random.nextExponential() * THREADS * 1e9 / rate);
        LockSupport.parkNanos(due - System.nanoTime());
        sent[random.nextInt(sent.length)]++;
        socket.getOutputStream().write(sent);
        input.readFully(received);
        if (!Arrays.equals(sent, received)) {
          Runtime.getRuntime().halt(1);
        }
        ANSWERED.incrementAndGet();
      }
    } catch (IOException closed) {
      return;
    }
  }

  private static double cpuSeconds(long server) {
    return (ProcessHandle.current().info().totalCpuDuration().get().toNanos()
        + ProcessHandle.of(server).get().info().totalCpuDuration().get().toNanos()) / 1e9;
  }

  public static void main(String[] words) throws Exception {
    if (words.length == 0) {
      for (ServerSocket listener = new ServerSocket(PORT); ; ) {
        Socket socket = listener.accept();
        new Thread(() -> talk(socket, false, 0)).start();
      }
    }
    for (int thread = 0; thread < THREADS; ++thread) {
      Socket socket = new Socket(words[0], PORT);
      new Thread(() -> talk(socket, true, Double.parseDouble(words[1]))).start();
    }
    Thread.sleep(4000);
    long server = Long.parseLong(words[2]);
    double cpu = cpuSeconds(server);
    long before = ANSWERED.get();
    Thread.sleep(3000);
    long count = ANSWERED.get() - before;
    System.out.printf("%d %.0f%n", count / 3, count / (cpuSeconds(server) - cpu));
    Runtime.getRuntime().halt(0);
  }
}
