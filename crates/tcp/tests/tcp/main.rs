mod fast_path;
mod handshakes;
mod loss;
mod random;
mod reuse;
mod script;
mod taps;
mod timing;
