# Batching of uncached reads on 14 separate hosts

**Question.** With one reader for each record, does batching up to 1,400 uncached index blocks a second still lengthen the tail on separate hosts,
as it did with three readers? And does the background budget protect the clients of full nodes during a repair? One machine cannot answer either:
its nodes share cores, and its round trips take microseconds. 14 hosts are the fewest that hold cold objects and can lose a node.
