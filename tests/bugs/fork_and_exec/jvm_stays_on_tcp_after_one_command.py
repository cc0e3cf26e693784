#!/usr/bin/python3
# Status: fixed
"""A JVM runs a command by ProcessBuilder, as JNA does when it loads. The connections that it had open stay on TCP for good.

Here one of them has unread ring bytes at the time, and the command lists the sockets that it has got.

Control: no command runs.
"""
from rig.c_client import run

run(r"""
import java.net.*;
import java.nio.file.*;
public class Client {
  static Socket s;
  static long segments() throws Exception {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/net/snmp")).stream().filter(l -> l.startsWith("Tcp:")).toArray()[1].toString().split(" ")[10]);
  }
  static boolean comesToRings() throws Exception {
    for (int round = 0; round < 100; ++round, Thread.sleep(50)) {
      long before = segments();
      for (int i = 0; i < 200; ++i) {
        s.getOutputStream().write('x');
        if (s.getInputStream().read() != 'x') throw new Error("a wrong byte");
      }
      if (System.getenv("LD_PRELOAD") == null || segments() - before < 50) return true;
    }
    return false;
  }
  public static void main(String[] words) throws Exception {
    s = new Socket(words[0], 7000);
    if (!comesToRings()) System.out.println("SETUP: not on rings");
    s.getOutputStream().write("unread".getBytes());
    while (s.getInputStream().available() < 6) Thread.sleep(1);
    if (words[1].equals("1") && new ProcessBuilder("find", "/proc/self/fd/", "-lname", "socket:*").inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE).start().waitFor() != 0)
      System.out.println("the command failed");
    System.out.println(new String(s.getInputStream().readNBytes(6)) + (comesToRings() ? ", then fast" : ", then on TCP"));
  }
}
""", lambda said: said == "unread, then fast", suffix=".java", interpreter=["java"], seconds=120)
