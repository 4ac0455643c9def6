package meta

import (
	"hash/maphash"
	"maps"

	"github.com/drover-mq/drover/internal/base/ident"
)

// nameIndex finds a queue by its name. It keeps hashes and not names, so it has no pointers. The zero value is empty.
type nameIndex struct {
	shards [nameShards]nameShard
	// collided has the names whose hash another had first.
	collided map[Name]ident.Group
}

// nameShards bounds the work of giving back memory, which a map does only by being copied.
const nameShards = 256

type nameShard struct {
	ids  map[uint64]ident.Group
	most int // that it has had
}

// hashMask is a variable for the test of collisions.
var hashMask = ^uint64(0)

func hashName(vhost string, name []byte) uint64 {
	return (maphash.Bytes(memoSeed, name) ^ 31*maphash.String(memoSeed, vhost)) & hashMask
}

// nameBatch gathers names by shard, so that each shard is filled while it is in the processor's cache.
type nameBatch [nameShards][]hashedName

type hashedName struct {
	hash uint64
	id   ident.Group
}

func (b *nameBatch) add(vhost string, name []byte, id ident.Group) {
	hash := hashName(vhost, name)
	b[hash%nameShards] = append(b[hash%nameShards], hashedName{hash, id})
}

func (x *nameIndex) addAll(rs *Records, b *nameBatch) {
	for i, names := range b {
		if len(names) > 0 {
			ids := make(map[uint64]ident.Group, len(names)+len(x.shards[i].ids))
			maps.Copy(ids, x.shards[i].ids)
			x.shards[i].ids = ids
		}
		for _, n := range names {
			x.add(rs, n.hash, n.id)
		}
	}
}

func (x *nameIndex) shardOf(vhost, name string) (*nameShard, uint64) {
	hash := hashName(vhost, []byte(name))
	return &x.shards[hash%nameShards], hash
}

func (rs *Records) isNamed(id ident.Group, n Name) bool {
	own, q := rs.Brief(id)
	return q != nil && string(own) == n.Name && q.VHost == n.VHost
}

// find returns zero if no record has the name.
func (x *nameIndex) find(rs *Records, n Name) ident.Group {
	if id, has := x.collided[n]; has {
		return id
	}
	shard, hash := x.shardOf(n.VHost, n.Name)
	if id := shard.ids[hash]; id != 0 && rs.isNamed(id, n) {
		return id
	}
	return 0
}

// add takes the hash of the name of one of the records.
func (x *nameIndex) add(rs *Records, hash uint64, id ident.Group) {
	shard := &x.shards[hash%nameShards]
	if shard.ids[hash] != 0 {
		if x.collided == nil {
			x.collided = map[Name]ident.Group{}
		}
		name, q := rs.Brief(id)
		x.collided[Name{q.VHost, string(name)}] = id
		return
	}
	if shard.ids == nil {
		shard.ids = map[uint64]ident.Group{}
	}
	shard.ids[hash] = id
	shard.most = max(shard.most, len(shard.ids))
}

func (x *nameIndex) remove(q *Queue) {
	shard, hash := x.shardOf(q.VHost, q.Name)
	if shard.ids[hash] != q.Group {
		delete(x.collided, Name{q.VHost, q.Name})
		return
	}
	if delete(shard.ids, hash); len(shard.ids) < shard.most/4 {
		*shard = nameShard{maps.Collect(maps.All(shard.ids)), len(shard.ids)}
	}
}
