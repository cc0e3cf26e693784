// Usage: node trivial.js PORT. Two workers answer each read with a fixed HTTP response.
'use strict';

const cluster = require('cluster');

const answer = Buffer.from('HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok');
if (cluster.isPrimary) {
  cluster.fork();
  cluster.fork();
} else {
  const serve = (link) => link.on('data', () => link.write(answer)).on('error', () => {});
  require('net').createServer({noDelay: true}, serve).listen(Number(process.argv[2]));
}
