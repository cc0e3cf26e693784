// The last service of the chain of stock servers. It keeps the first half of each page in Redis and the second in
// PostgreSQL, so every request reaches both.

package main

import (
	"database/sql"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gomodule/redigo/redis"
	_ "github.com/lib/pq"
)

// The words are the folder of the pages, Redis's HOST:PORT and PostgreSQL's.
func serveCatalogue(listener net.Listener, words []string) error {
	const poolSize = 16
	cache := &redis.Pool{MaxIdle: poolSize, MaxActive: poolSize, Wait: true,
		Dial: func() (redis.Conn, error) { return redis.Dial("tcp", words[1]) }}
	askCache := func(command string, arguments ...any) (any, error) {
		connection := cache.Get()
		defer connection.Close()
		return connection.Do(command, arguments...)
	}
	database := must(sql.Open("postgres", "postgres://postgres@"+words[2]+"/postgres?sslmode=disable"))
	database.SetMaxOpenConns(poolSize)
	database.SetMaxIdleConns(poolSize)
	must(database.Exec("CREATE TABLE pages (name text PRIMARY KEY, ending bytea)"))
	for _, file := range must(os.ReadDir(words[0])) {
		name, page := "/"+file.Name(), must(os.ReadFile(filepath.Join(words[0], file.Name())))
		must(askCache("SET", name, page[:len(page)/2]))
		must(database.Exec("INSERT INTO pages VALUES ($1, $2)", name, page[len(page)/2:]))
	}
	lookUp := must(database.Prepare("SELECT ending FROM pages WHERE name = $1"))

	return http.Serve(listener, http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		page, ending := must(redis.Bytes(askCache("GET", request.URL.Path))), []byte{}
		must(0, lookUp.QueryRow(request.URL.Path).Scan(&ending))
		reply.Header().Set("Content-Length", strconv.Itoa(len(page)+len(ending)))
		reply.Write(append(page, ending...))
	}))
}

func init() {
	services["catalogue"] = serveCatalogue
}
