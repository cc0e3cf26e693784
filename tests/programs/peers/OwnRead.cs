// Usage: dotnet OwnRead.dll
// Writes a `read` of its own over a compiled method, and reads the end of a busy connection with it.
using System;
using System.Net;
using System.Net.Sockets;

static unsafe class OwnRead {
  static long Replaced(int descriptor, nint to, long size) => -1;

  static void Main() {
    var method = ((Delegate)Replaced).Method.MethodHandle;
    System.Runtime.CompilerServices.RuntimeHelpers.PrepareMethod(method);
    var read = (delegate*<int, byte*, long, long>)method.GetFunctionPointer();
    // xor %eax, %eax; syscall; ret
    new byte[] { 0x31, 0xc0, 0x0f, 0x05, 0xc3 }.CopyTo(new Span<byte>(read, 5));
    var listener = new TcpListener(IPAddress.Loopback, 7000);
    listener.Start();
    using Socket client = new TcpClient("127.0.0.1", 7000).Client, server = listener.AcceptSocket();
    var one = new byte[1];
    for (int round = 0; round < 3000; ++round) _ = server.Send(one) + client.Receive(one);
    server.Send(new byte[1000]);
    server.Shutdown(SocketShutdown.Send);
    byte* bytes = stackalloc byte[1000];
    Console.WriteLine($"{read((int)client.Handle, bytes, 1000)} bytes");
  }
}
