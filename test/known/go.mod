module github.com/shardline/shardline/test/known

go 1.26
