// The Node service in the chain of stock servers: node relay.js OWN_ADDRESS NEXT_ADDRESS PORT
const http = require('http');

const [own, host, port] = process.argv.slice(2);
const agent = new http.Agent({keepAlive: true});

const server = http.createServer((request, reply) => {
  http.get({agent, host, port, path: request.url}, (answer) => {
    reply.writeHead(answer.statusCode, {'Content-Length': answer.headers['content-length']});
    answer.pipe(reply);
  });
});
server.keepAliveTimeout = 0;
server.listen(port, own);
