// node pages.js OWN REDIS: the stock shop's Node service, which takes its pages from Redis. Both are HOST:PORT.
const http = require('http');
const redis = require('redis');

const [host, port] = process.argv[2].split(':');
const cache = redis.createClient({url: `redis://${process.argv[3]}`});
const asBytes = redis.commandOptions({returnBuffers: true});

const server = http.createServer((request, reply) => {
  cache.get(asBytes, request.url).then((page) => reply.end(page));
});
// The load pauses between turns, and a request that meets a closing connection would end the benchmark.
server.keepAliveTimeout = 0;
cache.connect().then(() => server.listen(port, host));
