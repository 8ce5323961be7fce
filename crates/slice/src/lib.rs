//! Cuts a tap's packets into batches and encodes one slice per shard.
