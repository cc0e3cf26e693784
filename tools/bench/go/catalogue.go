// The Go services that stand among stock servers.

package main

import (
	"database/sql"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"

	"github.com/gomodule/redigo/redis"
	_ "github.com/lib/pq"
)

// The catalogue takes half of each page from Redis and half from PostgreSQL. The words are their HOST:PORT.
func serveCatalogue(listener net.Listener, words []string) error {
	const poolSize = 16
	cache := &redis.Pool{MaxIdle: poolSize, MaxActive: poolSize, Wait: true,
		Dial: func() (redis.Conn, error) { return redis.Dial("tcp", words[0]) }}
	askCache := func(name string) (any, error) {
		connection := cache.Get()
		defer connection.Close()
		return connection.Do("GET", name)
	}
	database := must(sql.Open("postgres", "postgres://postgres@"+words[1]+"/postgres?sslmode=disable"))
	database.SetMaxOpenConns(poolSize)
	database.SetMaxIdleConns(poolSize)
	lookUp := must(database.Prepare("SELECT page FROM pages WHERE name = $1"))

	return http.Serve(listener, http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		cached, stored := must(redis.Bytes(askCache(request.URL.Path))), []byte{}
		must(0, lookUp.QueryRow(request.URL.Path).Scan(&stored))
		page := append(cached[:len(cached)/2], stored[len(stored)/2:]...)
		reply.Header().Set("Content-Length", strconv.Itoa(len(page)))
		reply.Write(page)
	}))
}

// The gateway passes requests on to the HOST:PORT in its first word, with Go's default of two idle connections.
func serveGateway(listener net.Listener, words []string) error {
	return http.Serve(listener, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: words[0]}))
}

func init() {
	services["catalogue"] = serveCatalogue
	services["gateway"] = serveGateway
}
