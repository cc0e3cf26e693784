// Usage: http_echo PORT. Returns each request's body.
package main

import (
	"io"
	"log"
	"net/http"
	"os"
)

func echo(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err == nil {
		_, err = response.Write(body)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	log.Fatal(http.ListenAndServe(":"+os.Args[1], http.HandlerFunc(echo)))
}
