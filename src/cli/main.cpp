#include "cli/program.h"

int main(int count, char** arguments) {
  return tideline::cli::run_program({arguments, static_cast<std::size_t>(count)});
}
