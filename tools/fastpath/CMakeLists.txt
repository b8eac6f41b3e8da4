cmake_minimum_required(VERSION 3.18)
project(bench_fastpath LANGUAGES CXX)

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_library(NETTLE_LIBRARY nettle REQUIRED)

nanobind_add_module(bench_fastpath NOMINSIZE LTO NB_SUPPRESS_WARNINGS
  src/bindings.cpp
  src/event_parser.cpp
  src/network_path.cpp
  src/poller.cpp
  src/socket.cpp
  src/steady_worker.cpp
  src/timers.cpp
  src/tls_context.cpp
  src/tls_keys.cpp
  src/tls_session.cpp
  src/token_arrays.cpp
  src/token_log.cpp
  src/websocket.cpp
)
target_compile_features(bench_fastpath PRIVATE cxx_std_20)
target_compile_options(bench_fastpath PRIVATE -Wall -Wextra -Wshadow)
target_link_libraries(bench_fastpath PRIVATE OpenSSL::Crypto ${NETTLE_LIBRARY})
install(TARGETS bench_fastpath LIBRARY DESTINATION .)
