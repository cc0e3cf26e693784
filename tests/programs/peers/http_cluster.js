// Usage: node http_cluster.js PORT. The primary accepts each connection, and passes it to one of two workers.
'use strict';

const cluster = require('cluster');

if (cluster.isPrimary) {
  cluster.on('exit', () => process.exit(1));
  cluster.fork();
  cluster.fork();
} else {
  require('./http_echo.js');
}
