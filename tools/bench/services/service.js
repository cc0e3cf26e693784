// node service.js OWN TIER PEER...: a service of the meshes that runtime_scenarios.cpp describes.
const http = require('http');

const endpoint = (word) => ({host: word.split(':')[0], port: Number(word.split(':')[1])});
const own = endpoint(process.argv[2]);
const tier = Number(process.argv[3]);
const peers = process.argv.slice(4).map(endpoint);
const agent = new http.Agent({keepAlive: true, keepAliveMsecs: 60000});

function readAll(stream, then) {
  const parts = [];
  stream.on('data', (part) => parts.push(part)).on('end', () => then(Buffer.concat(parts)));
}

const server = http.createServer((request, reply) => readAll(request, (body) => {
  const answer = body.subarray(1);
  if (peers.length === 0) return reply.end(answer);
  const calls = 1 + body[4 * tier] % 3;
  let left = calls;
  for (let i = 0; i < calls; i++) {
    const {host, port} = peers[body[4 * tier + 1 + i] % peers.length];
    http.request({agent, host, port, method: 'POST'}, (theirs) => readAll(theirs, (got) => {
      if (!got.equals(answer)) throw Error('wrong reply');
      if (--left === 0) reply.end(answer);
    })).end(body);
  }
}));
server.keepAliveTimeout = server.headersTimeout = server.requestTimeout = 0;
server.listen(own);
