// Usage: dotnet HttpEcho.dll PORT
// Kestrel, which returns each request's body.
using Microsoft.AspNetCore.Builder;
using Microsoft.AspNetCore.Hosting;
using Microsoft.Extensions.Logging;

var builder = WebApplication.CreateSlimBuilder();
builder.Logging.ClearProviders();
builder.WebHost.ConfigureKestrel(options => options.ListenAnyIP(int.Parse(args[0])));
var application = builder.Build();
application.Run(context => context.Request.Body.CopyToAsync(context.Response.Body));
application.Run();
