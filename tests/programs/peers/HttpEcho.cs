// Usage: dotnet HttpEcho.dll PORT [own_code]
// Kestrel, which returns each request's body. With `own_code` it first maps writable code for itself.
using System.Runtime.InteropServices;
using Microsoft.AspNetCore.Builder;
using Microsoft.AspNetCore.Hosting;
using Microsoft.Extensions.Logging;

[DllImport("libc")]
static extern nint mmap(nint address, nint size, int protection, int flags, int descriptor, nint offset);

if (args.Length > 1) mmap(0, 4096, 7, 0x22, -1, 0);
var builder = WebApplication.CreateSlimBuilder();
builder.Logging.ClearProviders();
builder.WebHost.ConfigureKestrel(options => options.ListenAnyIP(int.Parse(args[0])));
var application = builder.Build();
application.Run(context => context.Request.Body.CopyToAsync(context.Response.Body));
application.Run();
