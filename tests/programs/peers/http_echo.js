// Usage: node http_echo.js PORT. Returns each request's body.
'use strict';

const server = require('http').createServer((request, response) => request.pipe(response));
server.keepAliveTimeout = 0;
server.listen(Number(process.argv[2]));
