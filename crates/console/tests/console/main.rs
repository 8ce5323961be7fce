mod access;
mod pages;
mod server;
