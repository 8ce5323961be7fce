mod access;
mod browser;
mod doubts;
mod pages;
mod server;
