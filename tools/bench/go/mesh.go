// A service of the meshes that runtime_scenarios.cpp describes.

package main

import (
	"bytes"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
)

// A real service's heap. Without one the collector would run all the time.
var ballast []byte

// An answerer gives the answer to a body. It may be used by many goroutines at once.
type answerer func(body []byte) []byte

// meshService makes the answerer for the words TIER PEER..., whose calls go through `dial`.
func meshService(words []string, dial func(address string) answerer) answerer {
	ballast = make([]byte, 16<<20)
	tier, peers := must(strconv.Atoi(words[0])), words[1:]
	dialled := map[string]answerer{}
	for _, peer := range peers {
		if dialled[peer] == nil {
			dialled[peer] = dial(peer)
		}
	}
	return func(body []byte) []byte {
		route := body[4*tier:]
		var calls sync.WaitGroup
		for i := 0; len(peers) > 0 && i <= int(route[0])%3; i++ {
			calls.Add(1)
			go func(peer string) {
				defer calls.Done()
				if !bytes.Equal(dialled[peer](body), body[1:]) {
					log.Fatal("wrong reply")
				}
			}(peers[int(route[1+i])%len(peers)])
		}
		calls.Wait()
		return body[1:]
	}
}

func postTo(address string) answerer {
	client := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	return func(body []byte) []byte {
		reply := must(client.Post("http://"+address, "application/octet-stream", bytes.NewReader(body)))
		defer reply.Body.Close()
		return must(io.ReadAll(reply.Body))
	}
}

func answerPosts(listener net.Listener, answer answerer) error {
	return http.Serve(listener, http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		body := answer(must(io.ReadAll(request.Body)))
		reply.Header().Set("Content-Type", "application/octet-stream")
		reply.Header().Set("Content-Length", strconv.Itoa(len(body)))
		reply.Write(body)
	}))
}

func init() {
	services["http-mesh"] = func(listener net.Listener, words []string) error {
		return answerPosts(listener, meshService(words, postTo))
	}
}
