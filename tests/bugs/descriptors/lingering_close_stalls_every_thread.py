#!/usr/bin/python3
# Status: fixed
"""A Java watchdog closes a socket with SO_LINGER while another thread is blocked writing to it, since the peer has stopped reading.
The writer's call holds the last reference, and the guest closes that under process_lock (release_locked in following.cpp).
So for the whole linger time no thread of the process can open, accept or close a socket. On TCP only the writer waits. (B6, D4, D10, L1)

Control: no SO_LINGER.
"""
from rig.c_client import run

run(r"""
import java.net.*;
import java.nio.file.*;
public class Client {
  static boolean awaitsChannel() throws Exception {
    return System.getenv("LD_PRELOAD") != null && !Files.readString(Path.of("/proc/self/maps")).contains("nearwire-channel");
  }
  static Socket dial(String host, int rounds) throws Exception {
    Socket s = new Socket(host, 7000);
    s.setTcpNoDelay(true);
    for (int i = 0; i < rounds; ++i) { s.getOutputStream().write('x'); s.getInputStream().read(); if (i % 30 == 29) Thread.sleep(5); if (i >= 540 && i < 570 && awaitsChannel()) Thread.sleep(200); }
    return s;
  }
  public static void main(String[] a) throws Exception {
    Socket stuck = dial(a[0], 600);
    if (a[1].equals("1")) stuck.setSoLinger(true, 8);
    stuck.getOutputStream().write('S');
    Thread.sleep(100);
    new Thread(() -> { try { for (;;) stuck.getOutputStream().write(new byte[65536]); } catch (Exception e) {} }).start();
    new Thread(() -> { try { Thread.sleep(1500); stuck.close(); } catch (Exception e) {} }).start();
    long longest = 0;
    for (long end = System.nanoTime() + 4000000000L; System.nanoTime() < end; Thread.sleep(20)) {
      long began = System.nanoTime();
      dial(a[0], 1).close();
      longest = Math.max(longest, (System.nanoTime() - began) / 1000000);
    }
    System.out.println((longest < 2000 ? "fine" : "STALLED") + ": the slowest request on another connection took " + longest + " ms");
    Runtime.getRuntime().halt(0);
  }
}
""", lambda said: said.startswith("fine"), ".java", ["java"], 40)
