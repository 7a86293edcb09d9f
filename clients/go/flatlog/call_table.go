package flatlog

import (
	"sync"
	"sync/atomic"
)

const shardCount = 64

// callTable finds calls by token. With one lock, thousands of submitting goroutines would delay the dispatcher.
type callTable struct {
	shards    [shardCount]callShard
	lastToken atomic.Uint64
}

type callShard struct {
	lock  sync.Mutex
	calls map[uint64]*Call
	_     [48]byte // Fills the cache line.
}

func (t *callTable) add(call *Call) (token uint64) {
	token = t.lastToken.Add(1)
	shard := &t.shards[token%shardCount]
	shard.lock.Lock()
	defer shard.lock.Unlock()
	if shard.calls == nil {
		shard.calls = map[uint64]*Call{}
	}
	shard.calls[token] = call
	return token
}

func (t *callTable) remove(token uint64) *Call {
	shard := &t.shards[token%shardCount]
	shard.lock.Lock()
	defer shard.lock.Unlock()
	call := shard.calls[token]
	delete(shard.calls, token)
	return call
}
